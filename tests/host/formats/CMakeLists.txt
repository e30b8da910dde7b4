canopy_test(formats canopy_formats canopy_client nlohmann_json::nlohmann_json)
add_dependencies(formats_test canopy)
