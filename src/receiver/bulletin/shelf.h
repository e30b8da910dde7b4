// Keeps the newest genuine items, whether they come from the host or from peers. An item replaces only an
// older one, or one whose time of issue has yet to come. Whoever uses it judges its expiry.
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

  // The signal gives a sure time. Any other may be off by any amount, so an item that loses by its date is
  // set aside, and judged again until the time is sure.
  void set_present(Epoch epoch, bool is_sure);
  // Whether the first is in force, and comes before the second because that is dated ahead.
  bool outranks(const Label& current, const Label& ahead) const;

  enum class Verdict : std::uint8_t {
    kTaken,
    kHeld,  // it has one that is as new
    kOlder,
    kAhead,        // of its time, while the one that it would replace is in force
    kEnded,        // the keys that signed it
    kUncertified,  // the member list has no such signer
    kForged,       // or signed under keys that the member list lacks
    kUnreadable,   // genuine, but its content is not of this release's format
  };
  // Whether a later or surer time may change it.
  static bool is_by_date(Verdict verdict) {
    return verdict == Verdict::kOlder || verdict == Verdict::kAhead || verdict == Verdict::kEnded;
  }
  // kTaken, kForged or kEnded.
  Verdict vouch_for(const Head& head) const;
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
  // From now on, held() has a new lasting item only after use_latest(). A host can so make it durable before
  // a fix rests on it.
  void hold_back() { holds_back_ = true; }
  void use_latest();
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
  Verdict judge_keys(const Label& label, std::optional<Epoch> keys_end) const;
  bool is_ahead(const Label& label) const;
  bool keeps_out(const Label& mark, const Label& label) const;
  Verdict take(Item& item);
  void set_aside(const Item& item);
  bool unpack(const Item& item);
  void mark(const Label& label);
  void keep_earlier_mark(const Label& label);
  void keep_head(const Head& head);
  void follow_network();

  link::Keyring keyring_;
  bool has_signers_ = false;
  std::vector<std::shared_ptr<const Item>> items_;
  std::vector<Item> aside_;
  // Of the newest items that the device has had, whether or not it still has them.
  std::vector<Label> marks_;
  // Of lasting items that were replaced, the newest of each kind and signer, in the order of their issue.
  // They keep older items out if the newest is dated ahead, or its signer is revoked.
  std::vector<Label> earlier_marks_;
  std::vector<Head> heads_;  // of the lasting items of both, as far as it has them
  // The start of the operator's key under which the marks were last kept.
  std::optional<std::array<std::uint8_t, kLabelBytes - 1>> network_;
  Held held_;
  Held latest_;  // without all-clears
  bool holds_back_ = false;
  std::optional<Epoch> present_;
  bool is_sure_ = false;
  std::uint64_t edition_ = 0;
};

// In words. Empty if the shelf has the item now.
std::string why_refused(const Shelf::Outcome& outcome);

}  // namespace canopy::bulletin
