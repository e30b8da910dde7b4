// A device's record as a file: one line of JSON, and a line with its checksum.
#pragma once

#include "daemon/keys/list_record.h"

namespace canopy::daemon {

inline constexpr std::size_t kMaxRecordBytes = 64 << 20;
// Every record in JSON has this, whichever release wrote it.
inline constexpr std::string_view kRecordMark = "\"revoked\":[";

std::string record_text(const ListRecord& record);
// It reads the records of earlier releases too. Those need not say which operator's key is in use, so it
// takes the keys that the device's key file names, oldest first, if they are known. Throws InputError.
ListRecord parse_record(const std::string& text, std::span<const Authority> authorities);

}  // namespace canopy::daemon
