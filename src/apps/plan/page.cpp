#include "plan/page.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/promises.h"
#include "plan/tables.h"

namespace canopy::plan {
namespace {

constexpr std::string_view kHead = R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<title>Canopy site plan</title>
<style>
body { font: 15px/1.4 system-ui, sans-serif; margin: 1.5em auto; max-width: 76em; padding: 0 1em; color: #222 }
.wide { overflow-x: auto }
table { border-collapse: collapse; margin: .8em 0; font-variant-numeric: tabular-nums }
th, td { padding: .2em .6em; text-align: right; border-bottom: 1px solid #ddd; white-space: nowrap }
tr > :nth-child(-n+2), tr > :last-child { text-align: left }
th, td:first-child, td:last-child { white-space: normal } td:last-child:not(:empty) { min-width: 14em }
svg { font-size: 12px } line { stroke: #ddd } line.goal { stroke: #666; stroke-dasharray: 4 3 }
.pooled { fill: #0072b2; color: #0072b2 } .solo { fill: #d55e00; color: #d55e00 } .broken { color: #b00020 }
</style>
<h1>Site plan</h1>
)";

// In pixels.
constexpr double kPanelWidth = 190;
constexpr double kPanelGap = 34;
constexpr double kRowHeight = 34;
constexpr double kTop = 26;
constexpr double kLetterWidth = 7;

struct Panel {
  const char* key;
  const char* title;
  double scale;
  double top;   // of the axis; larger values stand at its end
  double goal;  // the limit of a good fix, or 0
};
constexpr std::array<Panel, 4> kPanels{{{"good_fix_rate", "Good-fix rate, %", 100, 100, 0},
                                        {"error_p95_m", "Error p95, m", 1, 40, check::kGoodErrorM},
                                        {"bound_h_m", "Bound, m", 1, 200, check::kGoodBoundM},
                                        {"height_m", "Height error p80, m", 1, 40, 0}}};

std::string escaped(std::string_view text) {
  std::string out;
  for (const char letter : text) {
    out += std::string_view("&<>\"'").find(letter) == std::string_view::npos
               ? std::string(1, letter)
               : fmt::format("&#{};", int{letter});
  }
  return out;
}

// A small dot for each sky, and a large one for the figure over them.
std::string dots(const Panel& panel, const Case& one, const std::string& venue, FiguresByVenue Sky::*mode,
                 double y) {
  std::string svg;
  const auto dot = [&](double value, double radius, double opacity) {
    if (std::isnan(value)) return;
    svg += fmt::format(
        R"(<circle class="{}" cx="{:.1f}" cy="{}" r="{}" opacity="{}"><title>{:.1f}</title></circle>)",
        mode == &Sky::solo ? "solo" : "pooled", kPanelWidth * std::min(1.0, value * panel.scale / panel.top),
        y, radius, opacity, value * panel.scale);
  };
  for (const Sky& sky : one.skies) {
    if ((sky.*mode).contains(venue)) dot((sky.*mode).at(venue)[panel.key], 2.5, 0.35);
  }
  dot(one.figures(venue, mode)[panel.key], 5.5, 1);
  return svg;
}

std::string draw_panel(const Panel& panel, const Table& table, double bottom) {
  constexpr int kSteps = 4;
  std::string svg = fmt::format(R"(<text y="14" font-weight="bold">{}</text>)", panel.title);
  const auto rule = [&](double value, const char* kind) {
    svg += fmt::format(R"(<line class="{0}" x1="{1}" x2="{1}" y1="{2}" y2="{3}"/>)", kind,
                       kPanelWidth * value / panel.top, kTop, bottom);
  };
  for (int step = 0; step <= kSteps; ++step) {
    rule(panel.top * step / kSteps, "grid");
    svg += fmt::format(R"(<text x="{}" y="{}" text-anchor="middle">{}{}</text>)", kPanelWidth * step / kSteps,
                       bottom + 14, panel.top * step / kSteps, step == kSteps && panel.scale == 1 ? "+" : "");
  }
  if (panel.goal > 0) rule(panel.goal, "goal");
  double y = kTop;
  for (const Case& one : table.cases) {
    svg += dots(panel, one, table.venue_in(one), &Sky::pooled, y + 11) +
           dots(panel, one, table.venue_in(one), &Sky::solo, y + 23);
    y += kRowHeight;
  }
  return svg;
}

std::string draw_plot(const Table& table) {
  std::string svg;
  double left = 0;
  double bottom = kTop;
  for (const Case& one : table.cases) {
    svg += fmt::format(R"(<text y="{}">{}</text>)", bottom + 21, escaped(one.changes));
    left = std::max(left, kLetterWidth * static_cast<double>(one.changes.size()) + 12);
    bottom += kRowHeight;
  }
  for (const Panel& panel : kPanels) {
    svg +=
        fmt::format(R"svg(<g transform="translate({} 0)">{}</g>)svg", left, draw_panel(panel, table, bottom));
    left += kPanelWidth + kPanelGap;
  }
  return fmt::format(
      R"(<svg role="img" aria-label="The table below, plotted" width="{}" height="{}">{}</svg>)", left,
      bottom + 20, svg);
}

std::string draw_table(const Table& table) {
  std::string html = "<table>";
  for (const auto& row : table.rows) {
    html += "<tr>";
    for (const std::string& cell : row)
      html += fmt::format("<{0}>{1}</{0}>", &row == table.rows.data() ? "th" : "td", escaped(cell));
    html += "</tr>\n";
  }
  return html + "</table>";
}

}  // namespace

std::string format_page(const Request& request, std::span<const Case> cases) {
  std::string html = fmt::format(
      "{}<p>{}</p>\n<p>The plots show <b class=pooled>pooled</b> and <b class=solo>solo</b>, with a small "
      "dot for each sky. "
      "A dashed line is the limit of a good fix. A second without a fix counts as an infinite error.</p>\n",
      kHead, label(request));
  html += fmt::format("<p{}><b>{}</b></p>\n", passed(cases) ? "" : " class=broken", verdict_line(cases));
  for (const std::string& line : fault_lines(cases))
    html += fmt::format("<p class=broken>Broken: {}</p>\n", escaped(line));
  for (const Table& table : make_tables(request, cases)) {
    html += fmt::format("<h2>{}</h2>\n<div class=wide>{}{}</div>\n", escaped(table.title),
                        table.venue ? draw_plot(table) : "", draw_table(table));
  }
  const std::vector<std::string> advice = advice_lines(request, cases);
  if (!advice.empty()) html += "<h2>What to change</h2>\n";
  for (const std::string& line : advice) html += fmt::format("<p>{}</p>\n", escaped(line));
  return html + "</html>\n";
}

}  // namespace canopy::plan
