# The protocol cores, which the simulator also runs. They cannot include net/.
fenceline_add_module(client_core
  SUBDIRECTORIES reads routing session subscriber
  DEPENDS fenceline_learner fenceline_session)

# The implementation of include/fenceline/.
add_library(fenceline_client STATIC
  api/client.cpp api/client_scheduler.cpp api/cluster.cpp api/poller.cpp
  api/replay_workers.cpp api/site_monitor.cpp api/stream_position.cpp api/subscriber.cpp)
target_link_libraries(fenceline_client
  PUBLIC fenceline_base
  PRIVATE fenceline_client_core fenceline_net)
