// A map in one sorted array, for a few hundred entries that are read far more often than added.
//
// A device comes back to each map after its caches have been emptied, and the nodes of a tree would then be
// fetched from memory one after another. Unlike in std::map, adding or erasing an entry moves the others.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

namespace canopy {

template <typename Key, typename Value>
class FlatMap {
 public:
  using Entry = std::pair<Key, Value>;

  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }
  std::size_t size() const { return entries_.size(); }
  bool empty() const { return entries_.empty(); }

  auto find(const Key& key) { return begin() + (std::as_const(*this).find(key) - entries_.cbegin()); }
  auto find(const Key& key) const {
    const auto found = std::ranges::lower_bound(entries_, key, {}, &Entry::first);
    return found != end() && found->first == key ? found : end();
  }
  bool contains(const Key& key) const { return find(key) != end(); }

  // The entry, and whether it is new.
  auto try_emplace(const Key& key, Value value = Value()) {
    const auto found = std::ranges::lower_bound(entries_, key, {}, &Entry::first);
    if (found != end() && found->first == key) return std::pair(found, false);
    return std::pair(entries_.emplace(found, key, std::move(value)), true);
  }
  Value& operator[](const Key& key) {
    const auto found = find(key);
    return (found != end() ? found : try_emplace(key).first)->second;
  }

  template <typename Predicate>
  friend std::size_t erase_if(FlatMap& map, const Predicate& predicate) {
    return std::erase_if(map.entries_, predicate);
  }

 private:
  std::vector<Entry> entries_;
};

}  // namespace canopy
