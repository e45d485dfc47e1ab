# fenceline_add_module(<name> [SOURCES ...] DEPENDS ...)
# SOURCES defaults to the directory's .cpp files, except tests and programs.
# Builds the current directory as the static library fenceline_<name>. Its headers are included as
# "<name>/file.h" through a link that is on the include path of dependent targets only, so an
# include that crosses the layering does not compile.
function(fenceline_add_module name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEPENDS" ${ARGN})
  if(NOT ARG_SOURCES)
    file(GLOB ARG_SOURCES CONFIGURE_DEPENDS *.cpp)
    list(FILTER ARG_SOURCES EXCLUDE REGEX "(main|_test)\\.cpp$")
  endif()
  set(include_directory ${PROJECT_BINARY_DIR}/modules/${name})
  file(MAKE_DIRECTORY ${include_directory})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_directory}/${name} SYMBOLIC)
  add_library(fenceline_${name} STATIC ${ARG_SOURCES})
  target_include_directories(fenceline_${name} PUBLIC ${include_directory})
  target_link_libraries(fenceline_${name} PUBLIC ${ARG_DEPENDS})
endfunction()
