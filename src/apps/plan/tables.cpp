#include "plan/tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "plan/advice.h"
#include "plan/anchor_need.h"

namespace canopy::plan {
namespace {

const char* signal_name(const Request& request) {
  return request.options.signal == run::Signal::kSamples ? "samples" : "correlator";
}

std::string cell(double value, Figure::Kind kind) {
  if (std::isnan(value)) return "-";
  if (kind == Figure::kRate) return fmt::format("{:.2f}%", 100 * value);
  return fmt::format("{:.{}f}", value, kind == Figure::kCount ? 0 : 1);
}

Table make_table(const Request& request, std::span<const Case> cases, std::optional<std::size_t> venue) {
  const bool whole = !venue;
  std::vector<Figure> columns{kFigures[0], {"worst_good_fix_rate", "worst sky", Figure::kRate, true}};
  std::ranges::copy_if(std::span(kFigures).subspan(1), std::back_inserter(columns),
                       [&](const Figure& figure) { return figure.of_venue != whole; });

  Table table{"", venue, cases, {{"", ""}}};
  std::set<std::string> names;
  for (const Case& one : cases) names.insert(table.venue_in(one));
  table.title =
      cases.front().scenario + (whole ? ", as a whole" : fmt::format(", venue {}", fmt::join(names, " or ")));
  for (const Figure& column : columns) table.rows[0].emplace_back(column.heading);
  table.rows[0].emplace_back(whole ? "" : "limited by");
  for (const Case& one : cases) {
    for (const auto mode : {&Sky::pooled, &Sky::solo}) {
      if (mode == &Sky::solo && !request.solo) continue;
      const Figures figures = one.figures(table.venue_in(one), mode);
      std::vector<std::string> row{mode == &Sky::solo ? "" : one.changes,
                                   mode == &Sky::solo ? "solo" : "pooled"};
      for (const Figure& column : columns) row.push_back(cell(figures[column.key], column.kind));
      row.push_back(whole ? "" : main_limits(figures));
      table.rows.push_back(std::move(row));
    }
  }
  return table;
}

std::set<std::string> groups_of(const Case& one) {
  std::set<std::string> groups;
  for (const Sky& sky : one.skies) {
    for (const auto& [group, figures] : sky.pooled_groups) groups.insert(group);
  }
  return groups;
}

// A row for each venue and group, and one for all devices.
Table make_rider_table(const Request& request, std::span<const Case> cases) {
  std::vector<Figure> columns(kRiderFigures.begin(), kRiderFigures.end());
  columns.insert(columns.begin() + 1, {"worst_any_age_rate", "worst sky", Figure::kRate, true});
  Table table{cases.front().scenario + ", at any age", std::nullopt, cases, {{"", ""}}};
  for (const Figure& column : columns) table.rows[0].emplace_back(column.heading);
  table.rows[0].emplace_back("");
  for (const Case& one : cases) {
    const std::size_t first_row = table.rows.size();
    const auto add_row = [&](const std::string& label, const Figures& figures) {
      std::vector<std::string> row{table.rows.size() == first_row ? one.changes : "", label};
      for (const Figure& column : columns) row.push_back(cell(figures[column.key], column.kind));
      table.rows.emplace_back(std::move(row)).emplace_back("");
    };
    const auto add_rows = [&](const std::string& label, const std::string& name, auto pooled, auto solo) {
      add_row(label + ", pooled", one.figures(name, pooled));
      if (request.solo) add_row(label + ", solo", one.figures(name, solo));
    };
    add_rows("all", "", &Sky::pooled, &Sky::solo);
    for (const std::string& venue : one.venues) {
      if (one.venues.size() > 1) add_rows("venue " + venue, venue, &Sky::pooled, &Sky::solo);
    }
    for (const std::string& group : groups_of(one))
      add_rows("group " + group, group, &Sky::pooled_groups, &Sky::solo_groups);
  }
  return table;
}

// The pooled runs' ledger of lost seconds, over all venues.
Table make_ledger_table(std::span<const Case> cases) {
  constexpr double kLeastShown = 0.002;
  Table table{cases.front().scenario + ", seconds with signal and no good fix",
              std::nullopt,
              cases,
              {{"", "cause", "strict", "forced", "sound", "try"}}};
  const auto larger = [](const auto& entry) { return std::max(entry.second.strict, entry.second.sound); };
  const auto points = [](double share) { return share > 0 ? cell(share, Figure::kRate) : ""; };
  for (const Case& one : cases) {
    const Figures figures = one.figures("", &Sky::pooled);
    std::vector<std::pair<std::string, LostShares>> lost(figures.lost.begin(), figures.lost.end());
    std::erase_if(lost, [&](const auto& entry) { return larger(entry) < kLeastShown; });
    std::ranges::stable_sort(lost, std::greater(), larger);
    for (const auto& [cause, shares] : lost) {
      table.rows.push_back({&cause == &lost.front().first ? one.changes : "", cause, points(shares.strict),
                            points(shares.forced), points(shares.sound),
                            std::string(check::remedy_for(cause))});
    }
  }
  return table;
}

// The names and the limits stand to the left, and the numbers to the right.
std::string aligned(const Table& table) {
  std::vector<std::size_t> widths(table.rows[0].size());
  for (const auto& row : table.rows) {
    for (std::size_t k = 0; k + 1 < row.size(); ++k) widths[k] = std::max(widths[k], row[k].size());
  }
  std::string out = "\n" + check::printable(table.title) + "\n";
  for (const auto& row : table.rows) {
    std::string line;
    for (std::size_t k = 0; k < row.size(); ++k) {
      if (widths[k] == 0 && row[k].empty()) continue;
      line += k < 2 ? fmt::format("  {:<{}}", row[k], widths[k]) : fmt::format("  {:>{}}", row[k], widths[k]);
    }
    out += check::printable(line) + "\n";
  }
  return out;
}

}  // namespace

std::string label(const Request& request) {
  return fmt::format(
      "Skies {} to {}, {}, {} time{}{}. Rates are the mean over skies, counts the sum, and other figures the "
      "median, in "
      "metres, hertz and seconds.",
      request.first_sky, request.first_sky + request.skies - 1, signal_name(request),
      request.real_time ? "real" : "virtual", request.options.coherent ? "" : ", noncoherent",
      request.span == check::Span{} ? "" : ", " + in_words(request.span));
}

std::vector<Table> make_tables(const Request& request, std::span<const Case> cases) {
  std::vector<Table> tables;
  const std::size_t each = cases.size() / request.scenarios.size();
  for (; !cases.empty(); cases = cases.subspan(each)) {
    for (std::size_t venue = 0; venue < cases.front().venues.size(); ++venue)
      tables.push_back(make_table(request, cases.first(each), venue));
    tables.push_back(make_table(request, cases.first(each), std::nullopt));
    tables.push_back(make_rider_table(request, cases.first(each)));
    if (Table ledger = make_ledger_table(cases.first(each)); ledger.rows.size() > 1)
      tables.push_back(std::move(ledger));
  }
  return tables;
}

std::vector<std::string> advice_lines(const Request& request, std::span<const Case> cases) {
  std::vector<std::string> lines;
  std::set<std::pair<std::string, bool>> explained;
  for (const Case& one : cases) {
    for (const std::string& venue : one.venues) {
      const Known known{venue == kGuests, request.anchors_for.has_value()};
      for (const std::string& cause : main_causes(one.figures(venue, &Sky::pooled))) {
        const std::string line = explain(cause, one.setting, known);
        if (explained.emplace(cause, known.is_of_guests).second && std::ranges::count(lines, line) == 0)
          lines.push_back(line);
      }
    }
  }
  if (std::ranges::none_of(cases, [](const Case& one) { return assumptions(one.setting).empty(); }))
    lines.emplace_back(assumptions(cases.front().setting));
  for (const AnchorNeed& need : anchor_needs(request, cases)) lines.push_back(describe(need));
  std::erase(lines, "");
  return lines;
}

std::vector<std::string> fault_lines(std::span<const Case> cases) {
  std::vector<std::string> lines;
  for (const Case& one : cases) {
    for (const Sky& sky : one.skies) {
      for (const std::string& fault : sky.faults) {
        lines.push_back(fmt::format("{}{}{}, sky {}: {}", one.scenario, one.changes.empty() ? "" : " ",
                                    one.changes, sky.number, fault));
      }
    }
  }
  return lines;
}

std::string verdict_line(std::span<const Case> cases) {
  const auto total = [&](const char* key) {
    double sum = 0;
    for (const Case& one : cases) {
      for (const auto mode : {&Sky::pooled, &Sky::solo}) sum += std::fmax(one.figures("", mode)[key], 0);
    }
    return sum;
  };
  if (!passed(cases))
    return fmt::format("The plan failed, with {:.0f} violations in {:.0f} fixes.", total("violations"),
                       total("fixes"));
  if (total("fixes") == 0) return "No device had a fix, so no bound was checked.";
  std::string line = total("fixes") > total("uncovered_fixes")
                         ? "No promise was broken."
                         : "No fix was inside the integrity envelope, so no bound was promised.";
  if (const double wrong = total("uncovered_violations"); wrong > 0)
    line += fmt::format(" Outside the envelope, {:.0f} of {:.0f} fixes broke a bound.", wrong,
                        total("uncovered_fixes"));
  return line;
}

std::string describe(const Request& request, std::span<const Case> cases) {
  std::string out = label(request) + "\n";
  for (const Table& table : make_tables(request, cases)) out += aligned(table);
  const std::vector<std::string> advice = advice_lines(request, cases);
  if (!advice.empty()) out += fmt::format("\n{}\n", fmt::join(advice, "\n"));
  out += fmt::format("\n{}\n", verdict_line(cases));
  for (const std::string& line : fault_lines(cases))
    out += fmt::format("BROKEN {}\n", check::printable(line));
  return out;
}

std::string format_json(const Request& request, std::span<const Case> cases) {
  using nlohmann::json;
  json all = {{"signal", signal_name(request)},
              {"time", request.real_time ? "real" : "virtual"},
              {"coherent", request.options.coherent},
              {"span", in_words(request.span)},
              {"passed", passed(cases)},
              {"advice", advice_lines(request, cases)}};
  for (const AnchorNeed& need : anchor_needs(request, cases)) {
    json places = json::array();
    for (const gnss::Geodetic& place : need.places)
      places.push_back({place.lat_deg, place.lon_deg, place.height_m});
    const auto rate = [](const std::optional<double>& tried) { return tried ? json(*tried) : json(); };
    all["anchors_needed"].push_back({{"scenario", need.scenario},
                                     {"changes", need.changes},
                                     {"venue", need.venue},
                                     {"anchors", need.is_met ? json(need.anchors) : json()},
                                     {"places", places},
                                     {"rate_in_other_layout", rate(need.other_layout_rate)},
                                     {"rate_with_roof", rate(need.roof_rate)}});
  }
  for (const Case& one : cases) {
    const auto modes = [&](const std::string& name, bool is_group = false) {
      json both = {{"pooled", one.figures(name, is_group ? &Sky::pooled_groups : &Sky::pooled)}};
      if (request.solo) both["solo"] = one.figures(name, is_group ? &Sky::solo_groups : &Sky::solo);
      return both;
    };
    json entry = modes("");
    entry.update({{"scenario", one.scenario}, {"changes", one.changes}});
    for (const std::string& venue : one.venues) entry["venues"][venue] = modes(venue);
    for (const std::string& group : groups_of(one)) entry["groups"][group] = modes(group, true);
    for (const Sky& sky : one.skies) {
      json& added = entry["skies"].emplace_back(json{{"sky", sky.number}, {"faults", sky.faults}});
      if (sky.pooled.contains("")) added["pooled"] = sky.pooled.at("");
      if (sky.solo.contains("")) added["solo"] = sky.solo.at("");
      for (const std::string& venue : one.venues) {
        if (sky.pooled.contains(venue)) added["venues"][venue]["pooled"] = sky.pooled.at(venue);
      }
    }
    all["cases"].push_back(std::move(entry));
  }
  return all.dump(1, ' ', false, json::error_handler_t::replace) + "\n";
}

}  // namespace canopy::plan
