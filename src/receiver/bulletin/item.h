// A signed statement with a kind, a time of issue and an expiry, which any device may pass on. Its head is
// signed and lists the hash of each piece of its content, so a piece can be checked alone as it arrives.
// docs/formats.md gives the bytes.
#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "link/identity/keys.h"

namespace canopy::bulletin {

// The most urgent comes first. A device neither keeps nor passes on a kind that it does not know.
enum class Kind : std::uint8_t { kAllClear, kOrbits, kVenues };

struct KindRules {
  std::string_view name;
  link::Role role;  // of its signers
  std::size_t most_pieces;
  // With 1, a device keeps the newest item, whoever has signed it. Otherwise it keeps the newest of each of
  // so many signers.
  std::size_t most_held;
};

// A head and a piece each fit a datagram.
inline constexpr std::size_t kPieceBytes = 1024;
inline constexpr std::size_t kMostPieces = 60;
inline constexpr std::array<KindRules, 3> kKinds{{
    {"all-clear", link::Role::kAllClear, 1, 4},
    {"ephemerides", link::Role::kBulletin, kMostPieces, 1},
    {"venues", link::Role::kBulletin, kMostPieces, 1},
}};
constexpr const KindRules& rules_of(Kind kind) { return kKinds.at(static_cast<std::size_t>(kind)); }

struct Label {
  Kind kind{};
  DeviceId signer = 0;
  std::uint32_t issued = 0;   // a GPS second, which also orders the items of a kind
  std::uint32_t expires = 0;  // likewise

  // An epoch's fix is for the end of its window.
  bool holds_in(Epoch epoch) const { return epoch < expires; }
  // Whether only the newer of the two is kept.
  bool competes_with(const Label& other) const {
    return kind == other.kind && (rules_of(kind).most_held == 1 || signer == other.signer);
  }
  friend bool operator==(const Label&, const Label&) = default;
};

// By so much a time of issue may lie ahead of its signer's clock.
inline constexpr int kMostAheadS = 60;

inline constexpr std::size_t kLabelBytes = 13;
void put_label(ByteWriter& out, const Label& label);
// Nothing if it is cut short, or of an unknown kind.
std::optional<Label> get_label(ByteReader& in);

// It starts every head. It is signed too, so that no signature for another purpose can pass for an item's.
inline constexpr std::string_view kMagic = "CNPYBUL1";

class Head {
 public:
  // Nothing unless the reader is at a whole head of a known kind. It checks no signature.
  static std::optional<Head> read(ByteReader& in);

  const Label& label() const { return label_; }
  const Bytes& bytes() const { return bytes_; }
  // Of the keys that have signed it.
  const std::vector<std::uint32_t>& generations() const { return generations_; }
  std::size_t content_bytes() const { return content_bytes_; }
  std::size_t pieces() const { return (content_bytes_ + kPieceBytes - 1) / kPieceBytes; }
  bool matches(std::size_t index, ByteView piece) const;
  // The GPS second at which the last of the keys that signed it ends. Nothing unless a member with the kind's
  // role has signed it.
  std::optional<Epoch> verify(const link::Keyring& keyring) const;

 private:
  Label label_;
  Bytes bytes_;
  std::size_t content_bytes_ = 0;
  std::vector<std::uint32_t> generations_;
};

struct Item {
  Label label;  // as Head::verify gives it, once the item is held
  Head head;
  Bytes content;

  ByteView piece(std::size_t index) const;
  void append_to(Bytes& file) const;
};

// Whether any generation of the keyring has this member in the role for that kind.
bool may_sign(const link::Keyring& keyring, DeviceId signer, Kind kind);
bool names_signers(const link::Keyring& keyring, Kind kind);
bool names_signers(const link::Keyring& keyring);

// The item as a file holds it. Throws InputError if the key lacks the kind's role or the content is too long.
Bytes sign_item(Kind kind, std::uint32_t issued, std::uint32_t expires, ByteView content,
                const link::SigningKey& key);

// A file is any number of items, end to end.
inline constexpr std::size_t kMaxFileBytes = 1 << 20;
// Checks the pieces against their heads, but no signature. Throws InputError.
std::vector<Item> split_items(ByteView file);

}  // namespace canopy::bulletin
