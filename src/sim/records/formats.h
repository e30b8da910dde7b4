// The text forms of a run's records. Parsers throw InputError; lines are written with their newline.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "records/records.h"

namespace canopy::records {

// truth/<device>.jsonl
std::string format_truth(const TruthLine& truth);
TruthLine parse_truth(DeviceId device, std::string_view line);

// outputs/<device>.jsonl
OutputLine parse_output(std::string_view line);

// audit/<device>.csv, in order of time: time_s,kind,peer,grid,hash
std::string format_audit(const AuditRecord& record);
AuditRecord parse_audit(DeviceId device, std::string_view line);

// run.json is this object, with any further keys.
nlohmann::json run_to_json(const RunInfo& run);
RunInfo run_from_json(const nlohmann::json& json);
// The same, for nlohmann::json to find.
void to_json(nlohmann::json& json, const RunInfo& run);
void from_json(const nlohmann::json& json, RunInfo& run);

}  // namespace canopy::records
