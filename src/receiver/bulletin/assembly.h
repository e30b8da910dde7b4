// Puts items together from their parts, and hands whole ones to the shelf. Every part is checked as it comes,
// so it can be passed on at once, and a damaged one spoils nothing.
#pragma once

#include "bulletin/note.h"
#include "bulletin/shelf.h"

namespace canopy::bulletin {

class Assembly {
 public:
  explicit Assembly(Shelf& shelf) : shelf_(shelf) {}

  // Items that have expired by this epoch are neither offered nor wanted.
  void set_epoch(Epoch epoch);

  const Shelf& shelf() const { return shelf_; }
  // What the device has to give: the shelf's items, and then those that are not whole yet.
  std::vector<Lot> stock() const;
  bool is_busy() const { return !partials_.empty(); }
  Parts parts_of(const Label& label) const;
  // Null if the device has no part of it. Only the pieces of parts_of() are right.
  const Item* find(const Label& label) const;
  // The head of an item that is wanted, or its missing pieces once the head has come.
  Parts wanted(const Label& label) const;

  enum class Result : std::uint8_t { kUseless, kFalse, kEnded, kAdded, kCompleted };
  Result add(const Opening& opening);
  Result add(const Piece& piece);

 private:
  struct Partial {
    Item item;
    Parts pieces = 0;
  };

  bool is_wanted(const Label& label) const { return label.holds_in(epoch_) && shelf_.wants(label); }
  const Partial* find_partial(const Label& label) const;
  static bool fill(Partial& partial, std::size_t index, ByteView piece);
  static void reuse(Partial& partial, ByteView earlier);
  Result finish(const Partial& partial);

  Shelf& shelf_;
  Epoch epoch_ = 0;
  std::vector<Partial> partials_;
};

}  // namespace canopy::bulletin
