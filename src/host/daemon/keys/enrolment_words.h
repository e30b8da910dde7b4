// What a rider and an enrolment service send each other. Each is one word of URL-safe base64, which any
// channel can carry. docs/formats.md gives the bytes. All of these throw InputError.
#pragma once

#include "daemon/keys/key_file.h"
#include "link/identity/ledger.h"

namespace canopy::daemon {

inline constexpr std::size_t kMaxAnswerBytes = 2 * (link::kMaxMemberListBytes + link::kMaxLedgerBytes);

// It holds no secret.
struct Request {
  link::PublicKey key{};
  // Of the files that the rider has, so that the answer need not repeat them.
  link::LedgerMark ledger{};
  std::uint64_t list_tag = 0;
};
std::uint64_t tag_of(const link::MemberList& list);
std::string request_word(const Request& request);
Request parse_request(std::string_view word);

struct Answer {
  // Only the rider can read these.
  DeviceId id = 0;
  link::Enrolment enrolment{};
  link::Secret ledger_key{};
  std::vector<Authority> authorities{};

  Bytes list{};  // empty if the rider has it
  link::Seal seal{};
  std::uint32_t offset = 0;
  Bytes entries{};  // of the ledger, from that offset on
};
std::string answer_word(const Answer& answer);
Answer parse_answer(std::string_view word, const link::Signer& rider);

}  // namespace canopy::daemon
