// The operator's signed word on revocations and on the end of an operator's key. Each notice fits one
// datagram, which a device passes from its member list to neighbours whose own lists may be old. Its fields,
// with their bytes in brackets, are:
//
// - "NTC1", or "NTC2" if it has a successor (4); the start of the operator's public key (4); the list's
//   revision (4).
// - The GPS second at which that key is replaced, or 2^32 - 1 (4). A device takes that from a neighbour only
//   once it has passed.
// - Up to 16 revoked ids (4 each).
// - In "NTC2": the successor's public key (32), and its signature on all the above (64).
// - The key's own signature on all the above (64).
//
// Notices and questions travel as sections of bulk data, whose senders are not authenticated:
//
// - 16 to a neighbour, or 17 to group 0: a salt (4), the teller's id (4), which is 0 in an answer, and a
//   notice.
// - 18, a question: the asker's id, the teller's, the start of the operator's public key and the asker's
//   generation (4 each). Then a sealed box of up to 48 ids, whose first 8 bytes are the two salts.
//
// docs/formats.md says how the ids in them are hidden.
#pragma once

#include "link/identity/keys.h"

namespace canopy::link {

inline constexpr std::size_t kMostIdsInANotice = 16;
inline constexpr std::size_t kMostIdsInAQuestion = 48;

struct Notice {
  PublicKey issuer{};
  std::uint32_t revision = 0;           // of the list that it comes from
  std::uint32_t until_second = kNever;  // when another operator's key takes the issuer's place
  std::vector<DeviceId> revoked{};      // in increasing order
  // That other key, if it has signed the revocations too. A device may hear of them before it has that key.
  std::optional<PublicKey> successor{};
  // In place of all the above: a genuine ledger that a neighbour has passed on, or its key.
  HeldLedger ledger{};

  friend bool operator==(const Notice&, const Notice&) = default;
};

// The start of an operator's public key.
using IssuerTag = std::uint32_t;
IssuerTag tag_of(const PublicKey& issuer);

Bytes sign_notice(const Signer& issuer, std::uint32_t revision, std::uint32_t until_second,
                  std::span<const DeviceId> revoked, const Signer* successor = nullptr);
// By its form alone.
bool is_notice(ByteView notice);
// Of the issuer that a notice claims.
IssuerTag tag_in(ByteView notice);
// Whether a notice claims to be from this issuer, which is cheap to see.
bool names_issuer(ByteView notice, const PublicKey& issuer);
// Nothing unless the issuer has signed it, and any successor that it names.
std::optional<Notice> open_notice(ByteView notice, const PublicKey& issuer);

// Hides a notice's ids and successor from whoever lacks the issuer's whole public key. Applied again, it
// shows them. The signature, which covers what is hidden, still vouches for it.
Bytes veil(ByteView notice, const PublicKey& issuer);

// Hides an id likewise, and differently under each salt. Applied again, it shows the id.
DeviceId veil_id(DeviceId id, const PublicKey& issuer, std::uint32_t salt);

// Each of these two is a bulk datagram. Its sender is not authenticated, and its ids travel veiled.
struct Telling {
  DeviceId teller = 0;  // 0 in an answer, which draws no question
  bool to_group = false;
  ByteView notice;  // veiled
  std::uint32_t salt = 0;
};
struct Question {
  DeviceId from = 0;
  DeviceId teller = 0;
  IssuerTag issuer = 0;
  std::uint32_t generation = 0;  // the asker's
  ByteView box{};                // ids that may be revoked, which only the teller can read
};
Bytes write_telling(const Telling& telling);
std::optional<Telling> read_telling(ByteView datagram);
Bytes write_question(const Question& question);
std::optional<Question> read_question(ByteView datagram);

// Those of one member list.
class Notices {
 public:
  // Each must have the form of a notice, and an issuer's must follow one another. Only those of the `issuers`
  // in use have anything to hide.
  Notices(std::vector<Bytes> notices, std::span<const PublicKey> issuers);

  // Veiled, as they are told.
  std::span<const Bytes> all() const { return notices_; }
  // Nothing if that operator's key is no longer in use.
  std::optional<PublicKey> issuer_in_use(std::size_t notice) const;
  std::size_t most_bytes() const { return most_bytes_; }
  // Indices into all(), the newest issuer's first.
  std::span<const std::vector<std::size_t>> by_issuer() const { return by_issuer_; }
  std::optional<std::size_t> revoking(DeviceId id, IssuerTag issuer) const;

 private:
  std::vector<Bytes> notices_;
  std::vector<PublicKey> issuers_;
  std::size_t most_bytes_ = 0;
  std::vector<std::vector<std::size_t>> by_issuer_;
  std::vector<std::pair<DeviceId, std::uint32_t>> by_id_;  // in increasing order
};

}  // namespace canopy::link
