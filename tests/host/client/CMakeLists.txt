canopy_test(client canopy_client nlohmann_json::nlohmann_json)
