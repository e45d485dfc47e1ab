# The installed product: the `fenceline` program, the client library with its CMake package, the
# systemd units, the monitoring files and the documents. `cpack` turns it into a Debian
# package.
include(CMakePackageConfigHelpers)

# The public structs change their layout between minor releases, so only a patch release is
# compatible with another.
set(abi_version ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

add_library(fenceline_shared SHARED $<TARGET_OBJECTS:fenceline_client>
            $<TARGET_OBJECTS:fenceline_engine>)
add_library(Fenceline::fenceline ALIAS fenceline_shared)
set_target_properties(fenceline_shared PROPERTIES OUTPUT_NAME fenceline EXPORT_NAME fenceline
                      VERSION ${PROJECT_VERSION} SOVERSION ${abi_version})
target_compile_features(fenceline_shared PUBLIC cxx_std_20)
target_include_directories(fenceline_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(fenceline_shared PUBLIC tl::expected PRIVATE fenceline_engine)
target_link_options(fenceline_shared PRIVATE LINKER:--exclude-libs,ALL)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Fenceline)
write_basic_package_version_file(FencelineConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS fenceline)
install(TARGETS fenceline_shared EXPORT FencelineTargets)
install(EXPORT FencelineTargets NAMESPACE Fenceline:: DESTINATION ${package_directory})
install(FILES FencelineConfig.cmake ${CMAKE_CURRENT_BINARY_DIR}/FencelineConfigVersion.cmake
        DESTINATION ${package_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
set(monitoring_files alerts.yml grafana-dashboard.json prometheus.yml)
install(FILES ${monitoring_files} DESTINATION ${CMAKE_INSTALL_DATADIR}/fenceline)

# The documents keep the layout of the checkout, so that their links work.
set(document_directory ${CMAKE_INSTALL_DATADIR}/doc/fenceline)
install(DIRECTORY ../docs ../examples ../journal ../spec ../workloads
        DESTINATION ${document_directory})
install(FILES ../CHANGELOG.md ../CONTRIBUTING.md ../LICENSE ../README.md
        DESTINATION ${document_directory})
install(FILES ${monitoring_files} DESTINATION ${document_directory}/packaging)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME fenceline)
set(CPACK_PACKAGE_CONTACT "Fenceline maintainers")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# The gateway's unit reloads it with the kill of procps.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libexpected-dev, procps")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS python3)
include(CPack)
