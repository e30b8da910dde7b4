canopy_library(library canopy_base canopy_client canopy_daemon canopy_frontend canopy_gnss canopy_os canopy_standalone)

add_library(canopy_shared SHARED exports.cpp)
add_library(Canopy::canopy ALIAS canopy_shared)
target_link_libraries(canopy_shared PRIVATE canopy_library)
target_include_directories(canopy_shared INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
# Its static objects are never destroyed, as exports.cpp explains, so it must never be unloaded.
target_link_options(canopy_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:--wrap=__cxa_atexit LINKER:-z,nodelete)
set_target_properties(canopy_shared PROPERTIES OUTPUT_NAME canopy SOVERSION 1
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
