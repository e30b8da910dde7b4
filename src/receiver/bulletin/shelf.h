// Keeps the newest genuine items, whether they come from the host or from peers. It needs no clock: an item
// replaces only an older one, and whoever uses it judges its expiry.
#pragma once

#include "bulletin/held.h"

namespace canopy::bulletin {

// A host keeps lasting_items() under this name in the data folder.
inline constexpr const char* kKeptFileName = "bulletin";

class Shelf {
 public:
  explicit Shelf(link::Keyring keyring) { set_keyring(std::move(keyring)); }

  // Drops the items of signers that have been revoked, which then keep no others out.
  void set_keyring(link::Keyring keyring);
  const link::Keyring& keyring() const { return keyring_; }
  bool has_signers() const { return has_signers_; }

  enum class Verdict : std::uint8_t {
    kTaken,
    kHeld,  // it has one that is as new
    kOlder,
    kUncertified,  // the member list has no such signer
    kForged,       // or signed under keys that the member list lacks
    kUnreadable,   // genuine, but its content is not of this release's format
  };
  // The item's pieces must match its head.
  Verdict offer(Item item);
  struct Outcome {
    Label label;
    Verdict verdict{};
  };
  // Throws InputError if the file is damaged, and then takes none of its items.
  std::vector<Outcome> offer_file(ByteView file);
  // Whether a genuine item with this label would be taken.
  bool wants(const Label& label) const { return judge(label) == Verdict::kTaken; }

  const Held& held() const { return held_; }
  // By kind.
  std::span<const std::shared_ptr<const Item>> items() const { return items_; }
  // The items that are worth keeping over a restart, as a file, and a number that changes when they do.
  Bytes lasting_items() const;
  std::uint64_t edition() const { return edition_; }
  // Their heads, for a host to keep outside its data folder, which may be put back to an old copy. After
  // recall() of those the shelf takes no older item. It passes over heads that are not genuine.
  Bytes lasting_heads() const;
  void recall(ByteView heads);

  // Adds to the end of a device's state which items it has had, so that it takes no older one after a
  // restart. restore() takes that off again.
  void append_to(Bytes& state) const;
  ByteView restore(ByteView state);

 private:
  Verdict judge(const Label& label) const;
  bool unpack(const Item& item);
  void mark(const Label& label);

  link::Keyring keyring_;
  bool has_signers_ = false;
  std::vector<std::shared_ptr<const Item>> items_;
  // Of the newest items that the device has had, whether or not it still has them.
  std::vector<Label> marks_;
  std::map<Kind, Bytes> heads_;  // of the lasting ones among those, as far as it has them
  Held held_;
  std::uint64_t edition_ = 0;
};

// In words. Empty if the shelf has the item now.
std::string why_refused(const Shelf::Outcome& outcome);

}  // namespace canopy::bulletin
