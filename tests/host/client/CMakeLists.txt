canopy_test(client canopy_client nlohmann_json::nlohmann_json)
target_link_options(client_test PRIVATE LINKER:--wrap=clock_gettime)  # for support/suspend.h
