// A device's key file, record and locked keys may be damaged, or of an earlier release. Each is refused or
// read whole, and a record that is read can be written and merged.
#include <cstdlib>

#include "daemon/keys/record_text.h"

namespace canopy::daemon {
namespace {

void use_record(const std::string& text) {
  ListRecord record;
  try {
    record = parse_record(text, std::array{Authority{}});
  } catch (const InputError&) {
    return;
  }
  if (parse_record(record_text(record), {}) != record) std::abort();
  ListRecord merged;
  merged.merge(record);
  if (merged.revoked != record.revoked || merged.last != record.last) std::abort();
  merged.applied_to({}, 1);
}

void use_key_file(const std::string& text) {
  try {
    const KeyFile content = parse_key_file(text, "key");
    const auto* own = std::get_if<DeviceKeys>(&content);
    if (own != nullptr && (own->keys.empty() || own->keys.size() != own->authorities.size())) std::abort();
  } catch (const InputError&) {
  }
}

}  // namespace
}  // namespace canopy::daemon

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::daemon;
  const std::string text(data, data + size);
  use_record(text);
  use_key_file(text);
  if (!unlock_keys(text, {}).empty()) std::abort();
  // With a true checksum, so that the fuzzer gets past it.
  const std::string line = text.substr(0, text.find('\n'));
  use_record(line + "\n" + checksum_of(line) + "\n");
  const std::string entry = line.substr(0, line.find(" check="));
  use_key_file(entry + " check=" + checksum_of(entry));
  return 0;
}
