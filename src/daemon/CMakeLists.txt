canopy_library(daemon canopy_client canopy_device canopy_dsp canopy_formats canopy_standalone
               canopy_store CLI11::CLI11 nlohmann_json::nlohmann_json PkgConfig::sodium PkgConfig::toml)
target_compile_definitions(canopy_daemon PRIVATE CANOPY_VERSION="${PROJECT_VERSION}")

add_executable(canopyd main.cpp)
target_link_libraries(canopyd PRIVATE canopy_daemon)
