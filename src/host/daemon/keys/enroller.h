// An enrolment service's folder, and the answers that it gives. docs/keys.md describes it. Methods throw
// InputError.
#pragma once

#include "daemon/keys/enrolment_words.h"
#include "daemon/keys/file_stamp.h"
#include "daemon/keys/grants.h"

namespace canopy::daemon {

// An enrolment key as it is on one day. Those of the later days follow from it, and none of the earlier.
struct DayKey {
  DeviceId enroller = 0;
  link::Day day = 0;
  link::Secret secret{};
};

// Call before the operator's files change. Only a service whose ids no key has had before starts its grants
// afresh, since any other would grant an id twice.
void prepare_service(const std::filesystem::path& service, bool has_new_ids);
// Writes the folder from the operator's files. What it has granted before stays.
void furnish_service(const std::filesystem::path& service, const std::filesystem::path& operators_folder,
                     const DayKey& key);
DayKey parse_day_key(std::string_view text, const std::filesystem::path& file);

class Enroller {
 public:
  // Holds the folder's lock until it is destroyed. An account may hold `per_account` ids at once.
  Enroller(std::filesystem::path folder, std::size_t per_account, std::uint32_t now_second);

  // Reads the files that have changed, and forgets the keys of the days before. Call before each batch of
  // requests, and at least once a day. After a failure it refuses all requests until a call succeeds.
  void refresh(std::uint32_t now_second);

  struct Granted {
    DeviceId id = 0;
    std::string answer;
  };
  // The same account with the same key and role gets the same id again. Call commit() before the answer
  // leaves.
  Granted enrol(std::string_view account, link::Role role, std::string_view request);
  void commit() { grants_.commit(); }
  const Grants& grants() const { return grants_; }

 private:
  void load();
  void mark_taken(DeviceId id);
  DeviceId id_for(const Grant& wish, link::Role role);
  DeviceId draw_id(link::Role role);
  const link::IdRange& range_of(link::Role role) const;

  const std::filesystem::path folder_;
  const std::size_t per_account_;
  os::Descriptor lock_;
  Grants grants_;
  std::vector<FileStamp> stamps_;
  std::string failure_;
  link::Day today_ = 0;

  // From the files.
  DayKey key_;
  link::Signer signer_{link::Secret{}};
  link::Delegation delegation_;
  std::shared_ptr<const link::Ledger> ledger_;
  Answer common_;  // what all answers share
  Bytes list_;
  std::uint64_t list_tag_ = 0;
  std::array<std::vector<bool>, 2> taken_;  // of the receivers' ids, and of the guests'
};

}  // namespace canopy::daemon
