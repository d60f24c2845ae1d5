# The shipped readings. A file gets every entry whose marks it has.
#
#   when           global attributes, each with a text that it must contain. Without any, the entry is for all files.
#   reading        entries of the dataset's reading, as in a file for --reading
#   grid           positions that run along time are a grid's, even in a file of one step
#   stamps-ends    means may be stamped with the end of their periods
#   accumulations  variables that are sums over time, though nothing in the file says so
#   signed-totals  running totals of what may be negative, so that a fall is no new start
#   BUCKET_MM, BUCKET_J, PREC_ACC_DT   the totals that WRF empties as that global attribute says
#   marks          words of attributes that may mark missing cells. Unless it is read, such an attribute is asked about,
#                  whatever list it is on.
#   no-marks       words that make it a count of missing cells, or the mark of a source that was converted
#   text-times     the array of text that gives the times, in a file without a time coordinate
#
# The other lists are of names that raise no doubt. A name that is on no list is asked about, so a gap here costs a
# question, never a wrong answer. An item matches whole words of a name, in any case and without digits, and * stands
# for any letters. Between ^ and $ it is the whole name.
#
#   attributes     numbers on a variable that change no cell
#   arrays         scalars, and arrays along time, that change no cell
#   absent         coordinates that a variable may list though the file lacks them; here an item must match the whole name
#   held           those of `attributes` that every file of a dataset must repeat
#   chosen         numbers that they must repeat in any place, whatever list they are on. An item must match the whole name, which
#                  must have no digit: `percentile` was chosen, and `percentile_98` measured
#   lengths        lengths of time that are no lead times
#   angles         arrays in degrees that are no positions
#   varying        global numbers and described scalars that may differ within a series, as `attributes` and `arrays` may

- product: any
  marks: [fill, "fillv*", "*fillvalue*", "*missing*", miss, "missval*", nodata*, no data, bad value*, bad data, undetect*, undef*, invalid*, blank, "null",
    valid mini*, valid maxi*, valid low*, valid up*, valid high*, valid limit*, min* valid, max* valid, valid * range, valid * min*, valid * max*, validity range,
    err* dn, err* value*, err* code*, err* flag, bad flag, flag bad, land flag, flag land, land code, sea flag, ocean flag, water flag, ice flag,
    cloud flag, cloud code, out of range, below * value, above * value, ^flag$]
  no-marks: [percent*, pct, fraction, number, num, count, "n", pixels, lines, scans, statistics, grib*, orig*]
  attributes: [
    # Other spellings of CF's. Those that are not read are among the `marks`.
    "*fill*", "*missing*", nodata*, no data, bad value, undetect, valid*, unsigned, flag*,
    # Statistics of the values, and how to show them.
    range, min, max, vmin, vmax, amin, amax, minimum, maximum, mean, average, median, std, stddev, stdev, deviation,
    statistics, percent*, number of, num, nobs, display, plot, color*, colour*, palette, accuracy, uncertainty, error, err,
    threshold, cutoff, tolerance, quality, qc,
    # Storage.
    chunk*, digit, digits, precision, resolution, nsd, nsb, deflate, shuffle, compression, dimension*, dims, pixel size, cell size, lines, cols, rows, columns,
    mdims, tiled, netcdf, hdf, orig*, calibrated nt, sampling, tifftag, block*, ovr, n, ni, nj, nx, ny, count, ensemble size, cell area,
    # Catalogues of parameters.
    grib*, code, table, param*, id, version, edition, stash*, lb*, cdi, truncation, index, wmo, product, field type, serial,
    # The grid, which the positions give.
    grid, spatial, res, transform, geotransform, epsg, crs, geospatial, lat, latitude, lon, longitude, radius, angle,
    # Levels, bands and members, which every file of a dataset must share.
    level*, lev, layer*, height, depth, altitude, pressure, band*, channel*, wave*, freq*, member, realization,
    # Times, which are compared with the time coordinate.
    time, date, year, month, day, interval, utc,
    # Text that happens to be a number.
    name, title, description, note*,
    # Of Trixel's own results.
    ^snapshot$, ^job$]
  arrays: [crs, spatial ref, projection, proj, orbit*, rev, granule, scan, file, version, edition, expver, id, idx, index,
    year, month, day, date, datesec, doy, dayofyear, week, season, nobs, n, num, number of, count, serial, lb*, tiled, tifftag, qc, quality, status, flag*]
  absent: ["*time*", "* time", "* * time", "time *", height above ground, mean sea, t, date, step, lat, latitude, lon, longitude, x, "y", height*, surface, number, expver, crs, spatial ref,
    forecast period, platform, month, year, day, dayofyear, season]
  # CDO names a GRIB field by its numbers if it lacks the table. These are ECMWF's sums over time, and NCEP's and WMO's rain.
  accumulations: [var44, var45, var61, var62, var63, var142, var143, var144, var146, var147, var169, var175, var176, var177, var178, var179, var180, var181,
    var182, var205, var228, param8.1.0, param9.1.0, param10.1.0, param52.1.0]
  held: [threshold, cutoff, wavelength, frequency, realization]
  chosen: ["*threshold", "* threshold", "* * threshold", threshold value, cutoff, "* cutoff", percentile, percentile value, confidence level,
    wavenumber, wave number, freq, frequency, elevation angle, depth min, depth max,
    code, param, "*param id", "* param id", parameter id, parameter number, "* parameter number", stash code, stash section, stash item, lbproc, lbfc,
    ens* num*, ens* id, ens* index]
  lengths: [average, length, duration, width, interval, weight*, month, timestep, time step, dt*, "*dt", current, base, tau*, relax*, scale]
  angles: ["*zenith*", "*azimuth*", "*angle*", "*dir", direction, elevation, incidence, heading, slope, aspect, glint, phase,
    sza, vza, saa, vaa, raa, sol*, sen*, sat*, pitch, roll, yaw, "*temp*", sst]
  varying: ["*time*", "*date*", "*day*", "*year*", "*hour*", "*minute*", "*second*", yr, jd, mjd, jul*, gmt, epoch, duration, period,
    start*, end*, stop, first, last, "*most", north*, south*, east*, west*, "*lat", "*lon", cycle, pass, path, row, track, frame, segment,
    part, step, istep, "*count*", cnt, n*obs, nb, "no", "*number*", "*num", total, sum, avg, rms, rmse, sd, variance, bias, peak, score,
    weight*, fraction, frac, pct, coverage, cover, cloud*, obs*, sample*, station*, gauge*, pixel*, point*, cell*, bins, record*, files, input*,
    "*iter*", elapsed, restart, run, nproc*, ntask*, nrec*, nfile*, nprof*, nstep*, nt, seq*, serial, batch, job, snapshot, pid, seed, checksum, crc, hash, qa, good, complete*, revision, release, "*process*",
    creat*, history, build, software, nco, cdo, thread*, sun, solar, satellite*, spacecraft, platform, sensor*, instrument*, distance,
    "*size", dx, dy, delta*, spacing, "*step", scal*, offset, slope, intercept, gain, domain, comment, conventions]

- product: WRF
  when: {TITLE: OUTPUT FROM WRF}
  grid: true
  text-times: [Times]
  varying: ["*"]
  reading:
    totals: {RAINC: running, RAINNC: running, RAINSH: running, SNOWNC: running, GRAUPELNC: running, HAILNC: running,
      I_RAINC: running, I_RAINNC: running, SFROFF: running, UDROFF: running, SFCEVP: running, POTEVP: running,
      ACSNOW: running, ACSNOM: running, ACRUNOFF: running, ACGRDFLX: running, ACHFX: running, ACLHF: running,
      ACSWUPT: running, ACSWUPTC: running, ACSWDNT: running, ACSWDNTC: running,
      ACSWUPB: running, ACSWUPBC: running, ACSWDNB: running, ACSWDNBC: running,
      ACLWUPT: running, ACLWUPTC: running, ACLWDNT: running, ACLWDNTC: running,
      ACLWUPB: running, ACLWUPBC: running, ACLWDNB: running, ACLWDNBC: running,
      I_ACSWUPT: running, I_ACSWUPTC: running, I_ACSWDNT: running, I_ACSWDNTC: running,
      I_ACSWUPB: running, I_ACSWUPBC: running, I_ACSWDNB: running, I_ACSWDNBC: running,
      I_ACLWUPT: running, I_ACLWUPTC: running, I_ACLWDNT: running, I_ACLWDNTC: running,
      I_ACLWUPB: running, I_ACLWUPBC: running, I_ACLWDNB: running, I_ACLWDNBC: running}
  signed-totals: [ACHFX, ACLHF, ACGRDFLX, SFCEVP, POTEVP, UDROFF]
  BUCKET_MM: [RAINC, RAINNC]
  BUCKET_J: [ACSWUPT, ACSWUPTC, ACSWDNT, ACSWDNTC, ACSWUPB, ACSWUPBC, ACSWDNB, ACSWDNBC,
    ACLWUPT, ACLWUPTC, ACLWDNT, ACLWDNTC, ACLWUPB, ACLWUPBC, ACLWDNB, ACLWDNBC]
  PREC_ACC_DT: [PREC_ACC_C, PREC_ACC_NC, SNOW_ACC_NC]

- product: NCEP Stage IV
  when: {title: Stage IV Quantitative Precipitation}
  reading:
    totals: {Total_precipitation_surface_1_Hour_Accumulation: per-step}

# ERA5's are sums over each hour, and ERA5-Land's and the forecasts' are running totals. Their files look alike.
- product: ECMWF's grib_to_netcdf
  when: {history: grib_to_netcdf}
  accumulations: [tp, cp, lsp, sf, csf, lsf, smlt, e, es, pev, ro, sro, ssro, evabs, evaow, evatc, evavt,
    ssr, ssrc, ssrd, ssrdc, str, strc, strd, strdc, tsr, tsrc, ttr, ttrc, tisr, fdir, cdir, uvb, slhf, sshf, ewss, nsss]

- product: NCEP's wgrib2
  when: {History: wgrib2}
  accumulations: [APCP_surface, ACPCP_surface, NCPCP_surface, WATR_surface, ASNOW_surface, SSRUN_surface, BGRUN_surface]

- product: CESM's atmosphere
  when: {source: CAM}
  stamps-ends: true
  varying: [ndbase, nsbase, nbsec, mdt]

- product: E3SM's atmosphere
  when: {source: E3SM}
  stamps-ends: true
  varying: [ndbase, nsbase, nbsec, mdt]

- product: CESM's land
  when: {title: CLM History}
  stamps-ends: true

- product: E3SM's land
  when: {title: ELM History}
  stamps-ends: true

- product: CESM's ocean
  when: {source: POP}
  stamps-ends: true

- product: CICE
  when: {source: CICE}
  stamps-ends: true

- product: GOES-R
  when: {project: GOES}
  varying: ["*"]

# A gridded file is a composite for its period, and keeps each cell's own time as a variable.
- product: GHRSST
  when: {gds_version_id: ""}
  arrays: [sst dtime]
