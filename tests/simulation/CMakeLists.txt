canopy_test(simulation nlohmann_json::nlohmann_json)
add_dependencies(simulation_test canopy)
