fenceline_add_module(faulty DEPENDS fenceline_replica)

add_executable(fenceline-faulty main.cpp)
target_link_libraries(fenceline-faulty PRIVATE fenceline_faulty fenceline_node CLI11::CLI11)
