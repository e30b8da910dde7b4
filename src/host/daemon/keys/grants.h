// The ids that an enrolment service has granted, and to whom. The file only grows, except when it is opened.
// Methods throw InputError.
#pragma once

#include <filesystem>
#include <unordered_map>

#include "link/identity/card.h"
#include "os/descriptor.h"

namespace canopy::daemon {

struct Grant {
  using Digest = std::array<std::uint8_t, 16>;

  DeviceId id = 0;
  link::Day end_day = 0;  // the first on which its latest card no longer counts
  Digest account{};
  Digest key{};
};
Grant::Digest grant_digest(ByteView bytes);

class Grants {
 public:
  // Makes the file of a service that has granted nothing, unless there is one.
  static void create(const std::filesystem::path& file);
  explicit Grants(std::filesystem::path file);

  const std::unordered_map<DeviceId, Grant>& all() const { return by_id_; }
  std::vector<Grant> of_account(const Grant::Digest& account) const;
  // A new one, or a renewal.
  void add(const Grant& grant);
  // Returns once all that were added would survive a power cut.
  void commit();
  // Bytes that were passed over when the file was opened.
  std::size_t damaged_bytes() const { return damaged_bytes_; }

 private:
  void index(const Grant& grant);

  const std::filesystem::path file_;
  os::Descriptor out_;
  std::unordered_map<DeviceId, Grant> by_id_;
  std::unordered_multimap<std::uint64_t, DeviceId> by_account_;  // by the start of its digest
  Bytes unwritten_;
  std::size_t damaged_bytes_ = 0;
};

}  // namespace canopy::daemon
