canopy_test(simulation canopy_sweep nlohmann_json::nlohmann_json)
add_dependencies(simulation_test canopy)
