// Finds neighbours on a link whose hardware lists none, in a time and at a cost that do not grow with the
// crowd. A fair draw needs only the arc of the ring round this device. Every device sends a beacon a second
// to its cell's group, and a *call* joins as many cells for a second as the listener can afford.
#pragma once

#include <map>
#include <utility>

#include "link/announcer.h"
#include "link/call_account.h"
#include "link/pips.h"

namespace canopy::link {

class RollCall {
 public:
  explicit RollCall(DeviceId self);

  // Loads are in bytes a second.
  struct Link {
    int capacity = 0;
    int peers_load = 0;  // what messages take of it
    int beacon_bytes = 1;
    int message_bytes = 0;
    std::size_t drawn = 0;  // the size of the draw, once calls are idle
    // The time for which each holds a shared channel.
    double beacon_air_s = 0;
    double message_air_s = 0;
    std::optional<hal::CallLapse> lapse{};
    int pip_bytes = 0;
    bool wants_silence = false;  // calls should then listen to pips, as far as they can afford to
    int card_bytes = 0;          // of `beacon_bytes`, where riders may be
  };
  // Call at every step.
  void tick(LocalNs now, const Link& link);
  // For the network, which holds the open call to it until the next step.
  hal::CallLimit limit() const;

  // Any beacon, before it is verified. Returns whether it would tell anything.
  bool note_beacon(DeviceId from, LocalNs now);
  // Any pip. `is_from` says whether a device can have sent it.
  void note_pip(PipWatch::IsFrom is_from, LocalNs now);
  // Any authentic datagram shows that its sender is there.
  void hear(DeviceId from, const std::optional<Beacon>& beacon, LocalNs now);
  // A beacon that has gone unchecked puts off the forgetting of a listed neighbour.
  void keep_listed(DeviceId id);
  // A sender that is not known yet may be there.
  void hear_news(LocalNs now) { news_at_ = now; }

  // What load() comes to once a crowd is known.
  static int idle_load(int capacity);
  // To set aside for the beacons that are sent and received.
  int load() const;
  std::vector<hal::GroupId> groups() const;
  bool take_groups_changed() { return std::exchange(groups_changed_, false); }
  std::vector<DeviceId> found() const;
  bool take_found_changed() { return std::exchange(found_changed_, false); }
  Announcer::Setting announcing() const { return {rates(), crowd_to_all(), newcomers_}; }

  // Whether a small group may still be hearing the first beacons of a crowd.
  bool is_finding(LocalNs now) const;
  // Whether most neighbours may be unknown. A whole crowd may then know the same few, and would flood them.
  bool knows_few(LocalNs now) const { return knows_few_ && is_finding(now); }
  // Whether each cell of the draw has been called.
  bool has_called_draw() const { return has_called_draw_; }
  // Whether the list holds about all of the crowd, and not only an arc.
  bool knows_all() const { return knows_all_; }
  // The size of the crowd, without a margin.
  std::size_t likely_crowd() const { return static_cast<std::size_t>(likely_); }

  // As PipWatch::silence().
  double silence(LocalNs window_end, LocalNs read_at) const {
    return news_at_ ? pips_.silence(window_end, read_at, *news_at_) : 0;
  }

  struct Count {
    std::size_t in_draw = 0;
    std::vector<std::size_t> in_others;
    std::size_t in_all = 0;
    double for_s = 0;  // as in CallRecord::Hidden
  };
  // The most neighbours that have not been found, within these distances on the ring and in all of it.
  Count count_hidden(std::uint32_t draw, std::span<const std::uint32_t> others) const;

 private:
  // Here a cell is named by its place in the order of distance from this device.
  struct Cell {
    std::uint32_t distance = 0;  // of its nearest point
    int listed = 0;
    int beacons = 0;               // in the open call
    int last_beacons = 0;          // in its last whole call
    LocalNs called_at = kLongAgo;  // when it had last been joined for a whole second
    std::optional<LocalNs> first_called_at;
    LocalNs joined_at = kLongAgo;
    LocalNs joined_until = kLongAgo;
  };
  struct Found {
    LocalNs heard_at = 0;
    double chances = 0;  // `chances_` at that time
    int unpipped = 0;    // its datagrams since its last pip, while calls listen to pips
  };

  std::size_t place_of(DeviceId id) const;
  std::size_t arc_within(std::uint32_t distance) const;
  std::size_t listed_in(std::size_t arc) const;
  int bare_beacon_bytes() const;
  int load_of_all() const;
  double crowd_to_all() const;
  CallRecord::Rates rates() const;
  CallRecord::Rates rates_among(double neighbours, double crowds_to_all) const;
  Count count_among(double neighbours, std::uint32_t draw, std::span<const std::uint32_t> others) const;
  int reserve() const;
  double affordable_beacons() const;
  double listed_pips() const;
  double beacons_for_pips() const;
  std::size_t choose_pip_groups(LocalNs now) const;
  void stop_pips(LocalNs until);

  double tolerated_rate() const;
  double tolerated_burst() const;
  double unlisted_rate(LocalNs now) const;
  void end_call(LocalNs now, LocalNs left_at, bool is_whole);
  void forget(LocalNs now);
  void size_up(LocalNs now);
  void choose_pace(LocalNs now);
  std::vector<std::size_t> order_of_cells() const;
  void begin_call(LocalNs now, double unlisted);
  void guard_group_of_all(LocalNs now);

  std::array<std::uint8_t, hal::kCells> places_{};  // by the cell's number on the ring
  std::array<Cell, hal::kCells> cells_;
  std::map<DeviceId, Found> found_;
  CallRecord record_;
  CallAccount account_;
  Link link_;
  LocalNs started_at_ = 0;
  std::optional<LocalNs> ticked_at_;
  std::optional<LocalNs> news_at_;
  double chances_ = 0;    // how many beacons of each tracked neighbour should have arrived
  ByteMeter<32> growth_;  // news in the draw, or in cells that seemed complete
  double newcomers_ = 0;
  bool found_changed_ = false;
  bool groups_changed_ = false;

  // What is known of the crowd.
  double density_ = 0;  // devices in each of the cells that were last called
  double likely_ = 0;
  double remembered_ = 0;  // the largest recent crowd, which may only be cut off
  LocalNs remembered_until_ = kLongAgo;
  std::size_t drawn_ = hal::kCells;    // the arc that holds the draw
  std::size_t tracked_ = hal::kCells;  // the arc whose senders are listed
  bool knows_few_ = false;
  bool seems_too_large_ = false;  // to be listed whole
  bool knows_all_ = false;
  bool has_called_draw_ = false;
  bool is_eager_ = false;  // calls take more of the spare budget
  LocalNs eager_since_ = kLongAgo;
  bool is_urgent_ = false;  // peers make room for them

  // The open call. Its numbers are in beacons a second.
  CallRecord::Call call_;
  CallAccount::Call cost_;
  int news_ = 0;
  double known_ = 0;
  double last_known_ = 0;
  double expected_ = 0;   // with those of unlisted senders
  double allowance_ = 0;  // it ends early if more than these come
  ByteMeter<32> arrivals_;
  LocalNs flooded_at_ = kLongAgo;  // when the network last had to end one for that

  PipWatch pips_;
  LocalNs pips_from_ = kLongAgo;  // no call listens to pips before then

  bool hears_all_ = true;  // the group of all is joined
  double allowance_of_all_ = 0;
};

}  // namespace canopy::link
