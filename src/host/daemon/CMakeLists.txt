canopy_library(daemon canopy_base canopy_bulletin canopy_claims canopy_client canopy_device canopy_dsp canopy_formats
               canopy_frontend canopy_gnss canopy_hal canopy_link canopy_os canopy_recording canopy_snapshot
               canopy_standalone canopy_store CLI11::CLI11 nlohmann_json::nlohmann_json PkgConfig::sodium
               canopy_radio canopy_relative_nav canopy_surveyed canopy_toml_text simdjson::simdjson)
set(version_file ${CMAKE_CURRENT_BINARY_DIR}/version.cpp)
add_custom_target(write_version BYPRODUCTS ${version_file}
                  COMMAND ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR} -DRELEASE=${PROJECT_VERSION}
                          -DOUTPUT=${version_file} -P ${CMAKE_CURRENT_SOURCE_DIR}/version.cmake)
target_sources(canopy_daemon PRIVATE ${version_file})

add_executable(canopyd main.cpp)
target_link_libraries(canopyd PRIVATE canopy_daemon)
