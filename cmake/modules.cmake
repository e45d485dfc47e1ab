# fenceline_add_module(<name> [SOURCES ...] [SUBDIRECTORIES ...] DEPENDS ...)
# SOURCES defaults to the .cpp files of the directory and of SUBDIRECTORIES, except tests and
# programs.
# Builds the current directory as the static library fenceline_<name>. The headers of src/a/b are
# included as "a/b/file.h" through a link that is on the include path of dependent targets only, so
# an include that crosses the layering does not compile.
function(fenceline_add_module name)
  cmake_parse_arguments(ARG "" "" "SOURCES;SUBDIRECTORIES;DEPENDS" ${ARGN})
  if(NOT ARG_SOURCES)
    list(TRANSFORM ARG_SUBDIRECTORIES APPEND /*.cpp)
    file(GLOB ARG_SOURCES CONFIGURE_DEPENDS *.cpp ${ARG_SUBDIRECTORIES})
    list(FILTER ARG_SOURCES EXCLUDE REGEX "(main|_test)\\.cpp$")
  endif()
  file(RELATIVE_PATH source_path ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX MATCH "/.*" include_prefix ${source_path})
  set(include_directory ${PROJECT_BINARY_DIR}/modules/${name})
  cmake_path(GET include_prefix PARENT_PATH link_directory)
  file(MAKE_DIRECTORY ${include_directory}${link_directory})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_directory}${include_prefix} SYMBOLIC)
  add_library(fenceline_${name} STATIC ${ARG_SOURCES})
  target_include_directories(fenceline_${name} PUBLIC ${include_directory})
  target_link_libraries(fenceline_${name} PUBLIC ${ARG_DEPENDS})
endfunction()
