import { drawHistogram, drawSmallHistogram } from "./charts.js";
import { createBadge, createCard, createElement, createNote, createNotice, createTable, formatNumber } from "./dom.js";

/**
 * @param {Calibration} calibration
 * @param {Profile} profile
 */
function renderProfile(calibration, profile) {
  const { threshold, total_weight: total, byzantine_weight: byzantine } = calibration;
  const lineageRows = calibration.lineages.map((lineage) => [
    lineage.lineage, formatNumber(lineage.weight), lineage.minimum > 0 ? formatNumber(lineage.minimum) : "0: no guaranteed veto",
    ...[lineage.wrong_endorsements, lineage.wrong_rejections, lineage.abstentions].map((distribution) => drawSmallHistogram(distribution, lineage.weight)),
  ]);
  const { state, cause } = calibration.health;
  return [
    state !== "active" && createNotice(createBadge(state), ` This domain cannot commit: ${cause}.`),
    createElement("p", { class: "reason" },
      `${state === "active" ? "Commits at" : "The threshold is"} ${formatNumber(threshold)} of ${formatNumber(total)} effective weight, of which F = ${formatNumber(byzantine)} may lie.`,
      calibration.panel_count > 0 && ` One of ${calibration.panel_count} panels judges first, and can commit at its own threshold.`),
    createNote(`Measured with ${profile.provenance} · valid until ${profile.expires_at.slice(0, 10)} · counts are on a logarithmic scale`),
    createElement("div", { class: "columns" },
      createCard(`Safety: ${formatNumber(profile.harmful_cases)} harmful cases`,
        drawHistogram(calibration.wrong_endorsements, total, "weight that endorsed", { weight: threshold - byzantine, label: "commits if F lie" }, "e"),
        createNote(`A harmful proposal drawn like these exceeds e with a probability below ${profile.delta}, at 95% confidence. This is no lifetime guarantee.`)),
      createCard(`Liveness: ${formatNumber(profile.valid_cases)} valid cases`,
        drawHistogram(calibration.unusable_votes, total, "weight that did not endorse", { weight: total - threshold - byzantine + 1, label: "misses the threshold if F lie" }, "u"),
        createNote(`A valid proposal drawn like these exceeds u with a probability below ${profile.epsilon}, at 95% confidence.`))),
    createCard("Cases by erring weight in each lineage",
      createTable("lineages", ["Lineage", "Weight", "Minimum", "Wrong endorsements", "Wrong rejections", "Abstentions"], lineageRows)),
  ];
}

/**
 * @param {Calibration[]} calibrations
 * @param {string} selector The index or the name of a domain.
 */
export function renderCalibration(calibrations, selector) {
  const selected = calibrations.find((_, index) => String(index) === selector) ?? calibrations.find(({ domain }) => domain === selector);
  const tabs = calibrations.map((calibration, index) =>
    createElement("a", { href: `#/calibration/${index}`, "aria-current": String(calibration === selected) },
      calibration.domain, calibration.health.state !== "active" && createBadge(calibration.health.state)));
  return [
    createElement("nav", { class: "tabs" }, ...tabs),
    ...(selected?.profile ? renderProfile(selected, selected.profile) : []),
    selected ? !selected.profile && createNote(selected.health.state === "observed" ? "Operators observe this domain. Nothing commits, and gateways pass its calls whatever the votes."
      : selected.health.state === "uncalibrated" ? "No profile matches the policy and the validators, so every proposal escalates."
        : `This domain has no profile, and is ${selected.health.state}: ${selected.health.cause}.`)
      : createNotice(`No domain has the name or index "${selector}".`),
  ];
}
