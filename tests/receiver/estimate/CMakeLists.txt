canopy_test(estimate canopy_device nlohmann_json::nlohmann_json)
add_dependencies(estimate_test canopy)
